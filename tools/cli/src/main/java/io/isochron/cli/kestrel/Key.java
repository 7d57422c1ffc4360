package io.isochron.cli.kestrel;

import java.sql.PreparedStatement;
import java.sql.SQLException;

/** The table's primary key, which follows from a shipment's number. */
public enum Key {
  /** The number itself. */
  BIGINT("shipment_id BIGINT", "shipment_id", "shipment_id = ?"),

  /** A random UUID for each booking, and the number of one of its legs. */
  UUID("booking UUID, leg INTEGER", "booking, leg", "booking = ? AND leg = ?"),

  /** A waybill's code, such as KFL-0042-9e3779b97f4a7c15: a shared start, and a random end. */
  TEXT("waybill TEXT", "waybill", "waybill = ?");

  private static final int LEGS = 2;
  private static final int DEPOTS = 200;
  private static final byte[] CARRIER = {'K', 'F', 'L', '-'};

  final String definition;
  final String columns;
  final String condition;

  Key(String definition, String columns, String condition) {
    this.definition = definition;
    this.columns = columns;
    this.condition = condition;
  }

  /** Appends the key as CSV, exactly as the database prints it. */
  void append(long id, Csv out) {
    switch (this) {
      case BIGINT -> out.number(id);
      case UUID -> {
        long high = Dice.mix(id / LEGS);
        long low = Dice.mix(~(id / LEGS));
        out.hex(high >>> 32, 8).symbol('-').hex(high >>> 16, 4).symbol('-').hex(high, 4);
        out.symbol('-').hex(low >>> 48, 4).symbol('-').hex(low, 12);
        out.symbol(',').number(id % LEGS);
      }
      case TEXT -> out.text(CARRIER).digits(id % DEPOTS, 4).symbol('-').hex(Dice.mix(id), 16);
    }
  }

  void bind(long id, PreparedStatement lookup) throws SQLException {
    switch (this) {
      case BIGINT -> lookup.setLong(1, id);
      case UUID -> {
        lookup.setObject(1, new java.util.UUID(Dice.mix(id / LEGS), Dice.mix(~(id / LEGS))));
        lookup.setInt(2, (int) (id % LEGS));
      }
      case TEXT -> {
        Csv waybill = new Csv();
        append(id, waybill);
        lookup.setString(1, waybill.toString());
      }
    }
  }
}
