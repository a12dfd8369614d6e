package org.deskfarm.testing;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Messages that parse, but hold nonsense: what gets past a decoder and reaches the logic. */
public final class RandomMessages {
  private static final List<String> TEXTS =
      List.of(
          "", "/", "/fuzz", "/fuzz/a", "/fuzz/b", "..", "a\0b", "%s%n", "first", "é/".repeat(3000));
  private static final long[] NUMBERS = {
    0,
    1,
    1,
    2,
    3,
    7,
    100,
    -1,
    -2,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };
  private static final int[] LENGTHS = {0, 1, 16, 32, 32, 91};

  private final Random random;
  private final List<String> texts = new ArrayList<>(TEXTS);

  /** {@code words} are further texts to draw from, such as names that exist. */
  public RandomMessages(long seed, String... words) {
    texts.addAll(List.of(words));
    random = new Random(seed);
  }

  public <B extends Message.Builder> B fill(B builder) {
    fill(builder, 6);
    return builder;
  }

  private void fill(Message.Builder builder, int depth) {
    List<FieldDescriptor> fields = new ArrayList<>(builder.getDescriptorForType().getFields());
    // The last of a oneof wins.
    Collections.shuffle(fields, random);
    for (FieldDescriptor field : fields) {
      if (depth > 0 && field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          builder.addRepeatedField(field, value(builder, field, depth));
        }
      } else if (depth > 0 && random.nextInt(4) > 0) {
        builder.setField(field, value(builder, field, depth));
      }
    }
  }

  private Object value(Message.Builder parent, FieldDescriptor field, int depth) {
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    return switch (field.getJavaType()) {
      case INT -> (int) number;
      case LONG -> number;
      case FLOAT -> (float) number;
      case DOUBLE -> (double) number;
      case BOOLEAN -> random.nextBoolean();
      case STRING -> any(texts);
      case ENUM -> any(field.getEnumType().getValues());
      case BYTE_STRING -> {
        byte[] bytes = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
        random.nextBytes(bytes);
        yield ByteString.copyFrom(bytes);
      }
      case MESSAGE -> {
        Message.Builder child = parent.newBuilderForField(field);
        fill(child, depth - 1);
        yield child.build();
      }
    };
  }

  private Object any(List<?> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
