package org.deskfarm.cli.jobs;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a priority as a word or a number. */
public final class Priority implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    return switch (text) {
      case "low" -> -1;
      case "normal" -> 0;
      case "high" -> 1;
      default -> {
        if (!text.matches("[-+]?\\d{1,9}")) {
          throw new TypeConversionException("'" + text + "' is not low, normal, high or a number");
        }
        yield Integer.parseInt(text);
      }
    };
  }
}
