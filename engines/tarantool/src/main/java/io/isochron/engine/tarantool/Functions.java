package io.isochron.engine.tarantool;

import io.isochron.core.batch.Batch;
import io.isochron.core.batch.RowCodec;
import io.isochron.core.batch.Vector;
import io.isochron.core.bytes.ByteSink;
import io.isochron.core.schema.Backfill;
import io.isochron.core.schema.Column;
import io.isochron.core.schema.KeyCodec;
import io.isochron.engine.server.TableView;
import io.isochron.engine.server.Views;
import io.isochron.pgvalues.PortableText;
import java.util.List;

/** For each table, a stored function of its name, whose body is {@code view.lua}. */
record Functions(Requests requests, String prefix) implements Views {
  private static final byte[] BODY = Requests.source("view.lua");

  @Override
  public List<TableView.Stamp> defined() {
    return requests.page("views", prefix).getFirst().asArrayValue().list().stream()
        .flatMap(stamp -> TableView.Stamp.parse(Requests.text(stamp)).stream())
        .toList();
  }

  @Override
  public void define(TableView view) {
    List<?> keys =
        view.schema().keyColumns().stream()
            .map(
                it ->
                    List.of(
                        describe(it),
                        KeyCodec.width(it.type()),
                        PortableText.isNeeded(it.type()) ? "hidden" : "shown"))
            .toList();
    List<?> values =
        view.columns().stream()
            .filter(it -> !view.schema().isKey(it) && !PortableText.isNeeded(it.type()))
            .map(
                it ->
                    List.of(
                        describe(it), view.backfill(it).map(Functions::describe).orElse(List.of())))
            .toList();
    List<String> spaces = view.parts().stream().map(it -> prefix + it.generation()).toList();
    List<?> definition = List.of(progress(), view.id(), view.stamp().shape(), spaces, keys, values);
    requests.write(
        "define", prefix, view.id(), view.stamp().toString(), view.name(), definition, BODY);
  }

  private static List<Object> describe(Column column) {
    return List.of(column.id(), column.name(), column.type().kind().name(), column.type().scale());
  }

  /** The delta that added a column, and the values of a row that has only its default. */
  private static List<Object> describe(Backfill backfill) {
    ByteSink row = new ByteSink();
    RowCodec.encode(
        new Batch(1, new int[] {backfill.column()}, new Vector[] {backfill.vector()}), 0, row);
    return List.of(backfill.since(), row.toArray());
  }

  private String progress() {
    return prefix + "progress";
  }

  @Override
  public void withdraw(TableView.Stamp view) {
    requests.write("withdraw", prefix, progress(), view.id());
  }

  @Override
  public void advance(List<TableView> views) {
    requests.write(
        "advance",
        progress(),
        views.stream()
            .map(it -> List.of(it.id(), it.stamp().shape(), it.deltas(), it.needed()))
            .toList());
  }
}
