package io.isochron.executor.function;

import io.isochron.core.error.SqlState;
import io.isochron.core.schema.DataType;
import io.isochron.executor.plan.Expr;
import java.util.List;
import java.util.Set;

/**
 * The better known of PostgreSQL's functions that Isochron lacks, so that they are refused as such.
 */
final class MissingFunctions {
  private static final Set<String> NAMES =
      Set.of(
          """
          acosh any_value array_append array_dims array_fill array_lower array_ndims
          array_position array_positions array_prepend array_remove array_replace array_to_json
          asinh atanh bit_and bit_count bit_length bit_or bit_xor convert
          convert_from convert_to cosd cosh cot date_add
          date_bin date_subtract decode factorial format gcd
          get_bit get_byte isfinite justify_days justify_hours justify_interval lcm
          make_interval make_time make_timestamp make_timestamptz min_scale mod mode
          normalize num_nonnulls num_nulls parse_ident pg_typeof
          quote_nullable row_to_json scale set_bit set_byte setseed sha224 sha384
          sha512 sind sinh statement_timestamp string_to_array string_to_table tand tanh
          timeofday to_ascii to_json to_jsonb to_number trim_array trim_scale txid_current
          unistr uuidv4 uuidv7\
          """
              .split("\\s+"));

  private static final List<String> FAMILIES =
      List.of("json_", "jsonb_", "regexp_", "regr_", "to_ts", "xml");

  private MissingFunctions() {}

  /** Throws for a form that PostgreSQL has, of a function of which Isochron has only others. */
  static void refuseForm(String name, List<Expr> arguments) {
    if (arguments.size() == 3
        && (name.equals("array_to_string") || name.equals("string_to_array"))) {
      throw SqlState.NOT_SUPPORTED.error(name + " with a text for NULL is not supported");
    } else if (name.equals("date_trunc")
        && arguments.size() == 2
        && arguments.getLast().type().kind() == DataType.Kind.INTERVAL) {
      throw SqlState.NOT_SUPPORTED.error("date_trunc of an interval is not supported");
    }
  }

  /** Throws if a name that Isochron does not know is among them. */
  static void refuse(String name) {
    if (NAMES.contains(name) || FAMILIES.stream().anyMatch(name::startsWith)) {
      throw SqlState.NOT_SUPPORTED.error("function " + name + " is not supported");
    }
  }
}
