package io.isochron.cli.kestrel;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which columns a shipment has beside its key. */
public enum Width {
  /** Three columns: about 35 bytes of CSV a row. */
  NARROW(List.of("status VARCHAR(12)", "weight_kg DECIMAL(10,3)", "charge DECIMAL(12,2)")),

  /** Ten columns: about 100 bytes. */
  USUAL(Shipment.COLUMNS),

  /** 150 columns: the usual ten, and 140 that are NULL fifteen times in sixteen. */
  SPARSE(
      Stream.concat(
              Shipment.COLUMNS.stream(),
              IntStream.range(0, Shipment.EXTRAS).mapToObj(Shipment::extraColumn))
          .toList());

  @SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
  final List<String> definitions;

  Width(List<String> definitions) {
    this.definitions = definitions;
  }
}
