package org.deskfarm.engine.stream;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One of the functions of {@link Aggregate}, over the values of one key. */
interface Aggregator {
  void add(String value);

  String report();

  /** Values that stand for all that were added. */
  default List<String> partial() {
    return List.of(report());
  }

  static Aggregator named(String function) {
    return switch (function.toLowerCase(Locale.ROOT)) {
      case "longvaluesum" -> new LongSum();
      case "longvaluemax" -> new Fold<Long>(Long::valueOf, Math::max);
      case "longvaluemin" -> new Fold<Long>(Long::valueOf, Math::min);
      case "stringvaluemax" -> new Fold<>(text -> text, BinaryOperator.maxBy(String::compareTo));
      case "stringvaluemin" -> new Fold<>(text -> text, BinaryOperator.minBy(String::compareTo));
      case "doublevaluesum" -> new ExactSum();
      case "uniqvaluecount" -> new Distinct();
      case "valuehistogram" -> new Histogram();
      default ->
          throw new IllegalArgumentException(
              "a key must start with a function and a colon, as in LongValueSum:");
    };
  }

  /** Combines two values at a time. */
  final class Fold<T> implements Aggregator {
    private final Function<String, T> parse;
    private final BinaryOperator<T> operator;
    private @Nullable T result;

    Fold(Function<String, T> parse, BinaryOperator<T> operator) {
      this.parse = parse;
      this.operator = operator;
    }

    @Override
    public void add(String value) {
      T next = parse.apply(value);
      result = result == null ? next : operator.apply(result, next);
    }

    @Override
    public String report() {
      return String.valueOf(result);
    }
  }

  /** Only the whole sum must fit in a long, whatever the order and the shares of its terms. */
  final class LongSum implements Aggregator {
    private static final BigInteger LEAST = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger MOST = BigInteger.valueOf(Long.MAX_VALUE);

    private BigInteger sum = BigInteger.ZERO;

    @Override
    public void add(String value) {
      sum = sum.add(BigInteger.valueOf(Long.parseLong(value)));
    }

    @Override
    public String report() {
      if (sum.bitLength() >= Long.SIZE) {
        throw new ArithmeticException("long overflow, at a sum of " + sum);
      }
      return sum.toString();
    }

    @Override
    public List<String> partial() {
      List<String> terms = new ArrayList<>();
      BigInteger rest = sum;
      do {
        BigInteger term = rest.max(LEAST).min(MOST);
        terms.add(term.toString());
        rest = rest.subtract(term);
      } while (rest.signum() != 0);
      return terms;
    }
  }

  /** Rounds once, at the end, so that the sum doesn't depend on how the input was shared out. */
  final class ExactSum implements Aggregator {
    private BigDecimal sum = BigDecimal.ZERO;

    /** The sum of the terms that are infinite or no number. It is 0 only if there are none. */
    private double unbounded;

    @Override
    public void add(String value) {
      double term = Double.parseDouble(value);
      if (Double.isFinite(term)) {
        sum = sum.add(new BigDecimal(term));
      } else {
        unbounded += term;
      }
    }

    @Override
    public String report() {
      return Double.toString(unbounded != 0 ? unbounded : sum.doubleValue());
    }

    @Override
    public List<String> partial() {
      if (unbounded != 0) {
        return List.of(report());
      }
      List<String> terms = new ArrayList<>();
      BigDecimal rest = sum;
      do {
        double term = Math.clamp(rest.doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE);
        terms.add(Double.toString(term));
        rest = rest.subtract(new BigDecimal(term));
      } while (rest.signum() != 0);
      return terms;
    }
  }

  /** Counts distinct values. */
  final class Distinct implements Aggregator {
    private final Set<String> values = new TreeSet<>();

    @Override
    public void add(String value) {
      values.add(value);
    }

    @Override
    public String report() {
      return Integer.toString(values.size());
    }

    @Override
    public List<String> partial() {
      return List.copyOf(values);
    }
  }

  /** A value may end in a tab and how often it occurs. */
  final class Histogram implements Aggregator {
    private final Map<String, Long> counts = new TreeMap<>();

    @Override
    public void add(String value) {
      int tab = value.lastIndexOf('\t');
      long count = tab < 0 ? 1 : Long.parseLong(value.substring(tab + 1));
      counts.merge(tab < 0 ? value : value.substring(0, tab), count, Math::addExact);
    }

    /** How many values; then the least, median, largest, mean and deviation of their counts. */
    @Override
    public String report() {
      long[] sorted = counts.values().stream().mapToLong(Long::longValue).sorted().toArray();
      int size = sorted.length;
      double mean = (double) Arrays.stream(sorted).sum() / size;
      double squares = 0;
      for (long count : sorted) {
        squares += (count - mean) * (count - mean);
      }
      return "%s\t%s\t%s\t%s\t%s\t%s"
          .formatted(
              size, sorted[0], sorted[size / 2], sorted[size - 1], mean, Math.sqrt(squares / size));
    }

    @Override
    public List<String> partial() {
      return counts.entrySet().stream()
          .map(each -> each.getKey() + "\t" + each.getValue())
          .toList();
    }
  }
}
