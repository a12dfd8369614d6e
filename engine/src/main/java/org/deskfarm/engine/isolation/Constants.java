package org.deskfarm.engine.isolation;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Set;

/** Tells whether a class's static fields are the same whenever and however often it is loaded. */
final class Constants {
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

  private Constants() {}

  /** True if each static field is final, and the initializer makes only immutable values. */
  static boolean only(ClassModel type) {
    boolean isEnum = type.flags().has(AccessFlag.ENUM);
    for (FieldModel field : type.fields()) {
      // An enum's instances are kept in its static fields.
      if ((isEnum || field.flags().has(AccessFlag.STATIC)) && !isConstant(field)) {
        return false;
      }
    }
    // The compiler's own classes hold the tables of switches over enums.
    if (type.flags().has(AccessFlag.SYNTHETIC)) {
      return true;
    }
    for (MethodModel method : type.methods()) {
      boolean initializes =
          method.methodName().equalsString("<clinit>")
              || (isEnum && method.methodName().equalsString("<init>"));
      if (initializes) {
        for (CodeElement step : method.code().orElseThrow()) {
          if (!keepsConstant(step, type)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static boolean isConstant(FieldModel field) {
    String declared =
        field.findAttribute(Attributes.signature()).isPresent()
            ? field.findAttribute(Attributes.signature()).get().signature().stringValue()
            : field.fieldType().stringValue();
    return field.flags().has(AccessFlag.FINAL)
        && (field.flags().has(AccessFlag.SYNTHETIC)
            || !(declared.contains("[") || declared.contains("Ljava/lang/Object;")));
  }

  private static boolean keepsConstant(CodeElement step, ClassModel type) {
    return switch (step) {
      case InvokeInstruction call -> givesConstant(call, type);
      case NewPrimitiveArrayInstruction _, NewMultiArrayInstruction _ -> false;
      // Arrays of references carry the arguments of List.of and its like.
      case NewReferenceArrayInstruction array ->
          !array.componentType().asInternalName().startsWith("[");
      // A lambda could keep such an array.
      case InvokeDynamicInstruction lambda -> !lambda.type().stringValue().contains("[");
      default -> true;
    };
  }

  private static boolean givesConstant(InvokeInstruction call, ClassModel type) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    if (type.flags().has(AccessFlag.ENUM) && call.owner().equals(type.thisClass())) {
      return name.equals("<init>") || name.equals("$values");
    } else if (COLLECTIONS.contains(owner)) {
      return call.opcode() == Opcode.INVOKESTATIC && COLLECTION_FACTORIES.contains(name);
    }
    String descriptor = call.type().stringValue();
    String result = descriptor.substring(descriptor.indexOf(')') + 1);
    return name.equals("desiredAssertionStatus")
        || (IMMUTABLE.contains(owner)
            && !VARYING.contains(name)
            && (result.length() == 1
                || IMMUTABLE.contains(result.substring(1, result.length() - 1))));
  }
}
