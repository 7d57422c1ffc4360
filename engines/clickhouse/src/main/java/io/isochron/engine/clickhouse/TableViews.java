package io.isochron.engine.clickhouse;

import static java.util.stream.Collectors.joining;

import io.isochron.core.error.SqlState;
import io.isochron.engine.server.TableView;
import io.isochron.engine.server.Views;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** For each table, a view of its name in the URL's database. Its text has its stamp. */
record TableViews(Http http, Namespace namespace) implements Views {
  /** The first release whose views take parameters, and are analysed only once they have them. */
  private static final int FIRST_WITH_PARAMETERS = 24;

  @Override
  public List<TableView.Stamp> defined() {
    return List.copyOf(names().keySet());
  }

  private Map<TableView.Stamp, String> names() {
    Map<TableView.Stamp, String> names = new HashMap<>();
    String stamp = "extract(create_table_query, %s)".formatted(Sql.literal(label("([0-9_]+)")));
    for (String row : namespace.tables("concat(" + stamp + ", ' ', name)", "engine = 'View'")) {
      String[] fields = row.split(" ", 2);
      TableView.Stamp.parse(fields[0]).ifPresent(it -> names.put(it, fields[1]));
    }
    return names;
  }

  private String label(String stamp) {
    return namespace.prefix() + "view_" + stamp;
  }

  @Override
  public void define(TableView view) {
    createProgress();
    String name = namespace.inDatabase(view.name());
    List<String> same =
        namespace.tables("create_table_query", "name = " + Sql.literal(view.name()));
    if (same.stream().anyMatch(text -> !text.contains(label("")))) {
      throw SqlState.DUPLICATE_TABLE.error(
          "its database has another \"%s\"; drop or rename that".formatted(view.name()));
    }
    String version = http.texts("SELECT version()").getFirst();
    boolean isCurrent = Integer.parseInt(version.split("\\.", 2)[0]) >= FIRST_WITH_PARAMETERS;
    String query = new ViewQuery(view, namespace, isCurrent).sql(label(view.stamp().toString()));
    if (!isCurrent) {
      http.execute("DROP TABLE IF EXISTS " + name);
    }
    http.executeLarge(
        (isCurrent ? "CREATE OR REPLACE VIEW " : "CREATE VIEW ") + name + " AS " + query);
  }

  private void createProgress() {
    namespace.createDatabaseIfMissing();
    http.execute(
        """
        CREATE TABLE IF NOT EXISTS %s (id Int32, shape Int64, deltas Array(Int64), needed Array(Int64))
        ENGINE = ReplacingMergeTree ORDER BY id SETTINGS %s
        """
            .formatted(namespace.progress(), Table.SETTINGS));
  }

  @Override
  public void withdraw(TableView.Stamp view) {
    String name = names().get(view);
    if (name != null) {
      http.execute("DROP TABLE IF EXISTS " + namespace.inDatabase(name));
    }
  }

  @Override
  public void advance(List<TableView> views) {
    if (!http.firstFields("EXISTS TABLE " + namespace.progress()).contains("1")) {
      createProgress();
    }
    http.execute(
        views.stream()
            .map(
                it ->
                    "(%s, %s, %s, %s)"
                        .formatted(it.id(), it.stamp().shape(), it.deltas(), it.needed()))
            .collect(joining(", ", "INSERT INTO " + namespace.progress() + " VALUES ", "")));
  }
}
