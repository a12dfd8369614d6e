package org.deskfarm.engine.isolation;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** What a class keeps in its static fields, as its bytecode shows. */
enum Statics {
  /** Immutable values, which are the same whenever the class is loaded. */
  CONSTANTS,

  /** Also arrays of such values. */
  TABLES,

  /** Anything else. */
  VARIABLES;

  private static final Set<String> IMMUTABLE =
      Set.of(
          "java/lang/Boolean",
          "java/lang/Character",
          "java/lang/Double",
          "java/lang/Enum",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/Math",
          "java/lang/String",
          "java/math/BigDecimal",
          "java/math/BigInteger",
          "java/math/MathContext",
          "java/nio/charset/Charset",
          "java/time/Duration",
          "java/time/LocalDate",
          "java/time/LocalDateTime",
          "java/time/Period",
          "java/time/YearMonth",
          "java/time/ZoneId",
          "java/time/format/DateTimeFormatter",
          "java/util/Comparator",
          "java/util/regex/Pattern",
          "org/deskfarm/api/Column",
          "org/deskfarm/api/Serial");

  private static final Set<String> COLLECTIONS =
      Set.of("java/util/List", "java/util/Map", "java/util/Set");

  private static final Set<String> COLLECTION_FACTORIES = Set.of("of", "ofEntries", "entry");
  private static final Set<String> VARYING = Set.of("now", "random");

  /** In a signature: an array, a type that arrays have, an open wildcard or a raw collection. */
  private static final Pattern MAY_HOLD_ARRAY =
      Pattern.compile(
          "[\\[*-]|Ljava/(lang/(Object|Cloneable|Iterable)|io/Serializable"
              + "|util/(Collection|List|Set|Map|Map\\$Entry));");

  static Statics of(ClassModel type) {
    boolean isEnum = type.flags().has(AccessFlag.ENUM);
    Statics statics = CONSTANTS;
    for (FieldModel field : type.fields()) {
      boolean isStatic = field.flags().has(AccessFlag.STATIC);
      // An enum's instances are kept in its static fields.
      if ((isEnum || isStatic) && !isConstant(field)) {
        if (!isStatic || !isTable(field)) {
          return VARIABLES;
        }
        statics = TABLES;
      }
    }
    // The compiler's own classes hold the tables of switches over enums.
    return type.flags().has(AccessFlag.SYNTHETIC)
            || makesConstants(type, "<clinit>", new HashSet<>())
        ? statics
        : VARIABLES;
  }

  private static boolean isConstant(FieldModel field) {
    String declared =
        field.findAttribute(Attributes.signature()).isPresent()
            ? field.findAttribute(Attributes.signature()).get().signature().stringValue()
            : field.fieldType().stringValue();
    return field.flags().has(AccessFlag.FINAL)
        && (field.flags().has(AccessFlag.SYNTHETIC) || !MAY_HOLD_ARRAY.matcher(declared).find());
  }

  private static boolean isTable(FieldModel field) {
    String descriptor = field.fieldType().stringValue();
    return field.flags().has(AccessFlag.FINAL)
        && descriptor.startsWith("[")
        && isImmutable(descriptor.substring(descriptor.lastIndexOf('[') + 1));
  }

  private static boolean isImmutable(String descriptor) {
    return descriptor.length() == 1
        || IMMUTABLE.contains(descriptor.substring(1, descriptor.length() - 1));
  }

  /** Whether the methods of this name, and those of the class that they call, make nothing else. */
  private static boolean makesConstants(ClassModel type, String name, Set<String> seen) {
    if (!seen.add(name)) {
      return true;
    }
    for (MethodModel method : type.methods()) {
      if (method.methodName().equalsString(name)) {
        if (method.code().isEmpty()) {
          return false;
        }
        for (CodeElement step : method.code().get()) {
          if (!keepsConstant(step, type, seen)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static boolean keepsConstant(CodeElement step, ClassModel type, Set<String> seen) {
    return switch (step) {
      case InvokeInstruction call when isOwnHelper(call, type) ->
          makesConstants(type, call.name().stringValue(), seen);
      case InvokeInstruction call -> givesConstant(call);
      // A lambda could keep an array, or a list of them.
      case InvokeDynamicInstruction lambda ->
          lambda.typeSymbol().parameterList().stream()
              .allMatch(kept -> !kept.isArray() && isImmutable(kept.descriptorString()));
      // Another class's table may have been changed by the time that this class is first used.
      case FieldInstruction field when !field.owner().equals(type.thisClass()) ->
          field.opcode() == Opcode.GETSTATIC && !field.type().stringValue().startsWith("[");
      default -> true;
    };
  }

  private static boolean isOwnHelper(InvokeInstruction call, ClassModel type) {
    return call.owner().equals(type.thisClass())
        && type.methods().stream().anyMatch(method -> method.methodName().equals(call.name()))
        && (call.opcode() == Opcode.INVOKESTATIC || type.flags().has(AccessFlag.ENUM));
  }

  private static boolean givesConstant(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    if (COLLECTIONS.contains(owner)) {
      return call.opcode() == Opcode.INVOKESTATIC && COLLECTION_FACTORIES.contains(name);
    }
    String descriptor = call.type().stringValue();
    return name.equals("desiredAssertionStatus")
        || (IMMUTABLE.contains(owner)
            && !VARYING.contains(name)
            && isImmutable(descriptor.substring(descriptor.indexOf(')') + 1)));
  }
}
