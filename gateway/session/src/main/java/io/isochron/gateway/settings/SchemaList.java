package io.isochron.gateway.settings;

import io.isochron.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a value of {@code search_path}. */
final class SchemaList {
  private static final Pattern ITEM =
      Pattern.compile("\\G\\s*+(?:((?:\"[^\"]*+\")++)|([^\\s,\"]++))\\s*+(,|\\z)");

  private SchemaList() {}

  static String checked(String value) {
    var _ = names(SettingValues.shortText(value));
    return value;
  }

  static List<String> names(String value) {
    List<String> names = new ArrayList<>();
    Matcher item = ITEM.matcher(value);
    for (boolean more = !value.isBlank(); more; more = !item.group(3).isEmpty()) {
      if (!item.find()) {
        throw SqlState.INVALID_PARAMETER.error("it must be names with commas between them");
      }
      String quoted = item.group(1);
      names.add(
          quoted == null
              ? item.group(2).toLowerCase(Locale.ROOT)
              : quoted.substring(1, quoted.length() - 1).replace("\"\"", "\""));
    }
    return List.copyOf(names);
  }
}
