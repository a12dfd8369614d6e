package org.deskfarm.sql.plan;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanExpression;

/**
 * The functions that a task may call: those whose value depends on nothing but their arguments, and
 * that bind again to the same thing. Calls on constants, and macros, are gone from a plan already.
 */
final class KnownFunctions {
  static final Set<String> SCALAR =
      names(
          """
          + - * / // % ** ^ @ & | ~ << >> || !__postfix ~~ !~~ ~~* !~~* ~~~ ^@
          abs acos acosh add asin asinh atan atan2 atanh binom bit_count cbrt ceil ceiling cos cosh
          cot degrees divide even exp factorial floor gamma gcd isfinite isinf isnan lcm lgamma ln
          log log10 log2 mod multiply nextafter pow power radians round round_even roundbankers sign
          signbit sin sinh sqrt subtract tan tanh trunc xor

          greatest least constant_or_null create_sort_key error hash

          ascii bar base64 bin bit_length char_length character_length chr concat concat_ws contains
          damerau_levenshtein decode encode ends_with format from_base64 hex ilike_escape instr
          jaro_similarity jaro_winkler_similarity lcase left len length levenshtein like_escape
          lower lpad ltrim md5 nfc_normalize not_ilike_escape not_like_escape octet_length ord
          overlay position prefix printf regexp_escape regexp_extract regexp_extract_all
          regexp_full_match regexp_matches regexp_replace regexp_split_to_array repeat replace
          reverse right rpad rtrim sha1 sha256 split starts_with str_split string_split
          string_split_regex string_to_array strip_accents strlen strpos substr substring suffix
          to_base to_base64 to_hex translate trim ucase unhex unicode upper

          age century date_diff date_part date_sub date_trunc datediff datepart datesub datetrunc
          day dayname dayofmonth dayofweek dayofyear decade epoch epoch_ms epoch_us era hour isodow
          isoyear julian last_day make_date make_time make_timestamp microsecond millennium
          millisecond minute month monthname normalized_interval quarter second strftime strptime
          time_bucket timezone to_centuries to_days to_decades to_hours to_microseconds
          to_milliseconds to_minutes to_months to_quarters to_seconds to_timestamp to_weeks to_years
          try_strptime week weekday weekofyear year yearweek

          array_contains array_extract array_length array_slice flatten generate_series list_concat
          list_contains list_element list_extract list_has_all list_has_any list_position
          list_reverse_sort list_slice list_sort list_unique list_value range row struct_extract struct_extract_at unpivot_list array_cat array_concat array_distinct array_has
          array_has_all array_has_any array_position array_sort array_unique list_cat list_distinct
          list_dot_product list_grade_up list_has list_inner_product list_resize list_select list_zip

          cardinality element_at map map_contains map_entries map_extract map_extract_value
          map_from_entries map_keys map_values
          """);

  /** They take a lambda, or the name of an aggregate. */
  static final Set<String> HIGHER_ORDER =
      names(
          """
          apply array_apply array_filter array_reduce array_transform filter list_apply list_filter
          list_reduce list_transform reduce aggregate array_aggr array_aggregate list_aggr list_aggregate
          """);

  /** Their value depends on the order in which they meet the rows. */
  static final Set<String> ORDERED =
      names("arbitrary array_agg first group_concat last list listagg string_agg");

  static final Set<String> AGGREGATE =
      names(
          """
          any_value arg_max arg_max_null arg_max_nulls_last arg_min arg_min_null arg_min_nulls_last
          argmax argmin avg bit_and bit_or bit_xor bool_and bool_or corr count count_if count_star
          countif covar_pop covar_samp entropy favg fsum histogram
          kahan_sum kurtosis kurtosis_pop mad max
          max_by mean median min min_by mode product quantile quantile_cont quantile_disc regr_avgx
          regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy sem
          skewness stddev stddev_pop stddev_samp sum var_pop var_samp variance
          """);

  /** Window functions that go by a row's place, even among its peers. */
  static final Set<String> POSITIONAL =
      names("fill first_value lag last_value lead nth_value ntile row_number");

  private static final Set<String> RANKING = names("cume_dist dense_rank percent_rank rank");

  private static final Set<String> RANDOM =
      names("gen_random_uuid random setseed uuid uuidv4 uuidv7");

  /** With so many arguments, they take the length of their list from the first row they meet. */
  private static final Pattern TOP_ROWS = Pattern.compile("(min|max)/2|(arg_?)?(min|max)\\w*/3");

  private KnownFunctions() {}

  /** Gives back the name, or refuses it. */
  static String allow(String name, List<PlanExpression> arguments) {
    if (RANDOM.contains(name)) {
      throw new RefusedStatementException(
          "A query can't use "
              + name
              + "(), since a task that runs again must give the same rows. Take hash() of a key and"
              + " a seed instead.");
    }
    if (name.startsWith("approx_") || name.equals("reservoir_quantile")) {
      throw new RefusedStatementException(
          "A query can't use "
              + name
              + "(), whose estimate depends on how the rows are shared out. count(DISTINCT ...) and"
              + " quantile_cont() are exact.");
    }
    if (TOP_ROWS.matcher(name + "/" + arguments.size()).matches()
        && !arguments.getLast().hasConstant()) {
      throw new RefusedStatementException(
          "The last argument of " + name + "() must be a constant.");
    }
    if (name.equals("age") && arguments.size() == 1) {
      throw new RefusedStatementException(
          "age() of one value would read each PC's own clock. Write age(current_date, ...)"
              + " instead.");
    }
    if (Stream.of(SCALAR, HIGHER_ORDER, AGGREGATE, ORDERED, POSITIONAL, RANKING)
        .noneMatch(known -> known.contains(name))) {
      throw RefusedStatementException.unsupported("the function " + name + "()");
    }
    return name;
  }

  /** Whether its value may depend on which of several equal rows comes first. */
  static boolean breaksTies(String name) {
    return ORDERED.contains(name)
        || POSITIONAL.contains(name)
        || name.matches("any_value|mode|arg_?(min|max)\\w*|(min|max)_by");
  }

  private static Set<String> names(String list) {
    return Set.of(list.strip().split("\\s+"));
  }
}
