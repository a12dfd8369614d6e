package org.deskfarm.engine.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.Job;
import org.deskfarm.api.Output;

/** Finds a method that was meant to override one of {@link Job}'s, and would never be called. */
final class Hooks {
  /** What other systems call the hooks, in lower case. */
  private static final Map<String, Set<String>> OTHER_NAMES =
      Map.of(
          "setUp", Set.of("configure", "init", "initialize", "initialise", "open", "prepare"),
          "reduce", Set.of("reducer"),
          "finishMap", Set.of("cleanup", "teardown", "finish"),
          "finishReduce", Set.of("cleanup", "teardown", "finish"));

  private static final String API = Job.class.getPackageName().replace('.', '/');

  private Hooks() {}

  static void check(Class<? extends Job> type) throws InvalidJobException {
    List<Class<?>> classes = new ArrayList<>();
    for (Class<?> each = type;
        !each.getPackageName().equals(Job.class.getPackageName());
        each = each.getSuperclass()) {
      classes.add(each);
    }
    try {
      for (Method hook : Job.class.getDeclaredMethods()) {
        if (isHook(hook)) {
          // A base class's own override says nothing of what the classes below it meant.
          List<Method> methods =
              classes.stream()
                  .map(each -> List.of(each.getDeclaredMethods()))
                  .takeWhile(own -> own.stream().noneMatch(method -> overrides(method, hook)))
                  .flatMap(List::stream)
                  .toList();
          refuseLookAlikes(hook, methods, type);
        }
      }
    } catch (LinkageError | IOException unreadable) {
      // A method that names a missing class is no reason to refuse a job that never calls it.
    }
  }

  private static void refuseLookAlikes(Method hook, List<Method> methods, Class<?> job)
      throws IOException, InvalidJobException {
    for (Method method : methods) {
      if (resembles(method, hook, job) && !isCalled(method, job)) {
        throw new InvalidJobException(
            "%s.%s would never be called. To override the API's method, declare it as 'public %s %s';"
                    .formatted(
                        method.getDeclaringClass().getName(),
                        signature(method),
                        hook.getReturnType().getSimpleName(),
                        signature(hook))
                + " otherwise remove it.",
            null);
      }
    }
  }

  private static boolean isHook(Method method) {
    int modifiers = method.getModifiers();
    return !Modifier.isFinal(modifiers)
        && (Modifier.isPublic(modifiers) || Modifier.isProtected(modifiers));
  }

  private static boolean overrides(Method method, Method hook) {
    // The compiler repeats the public methods of a base class that is not public.
    return !method.isBridge()
        && method.getName().equals(hook.getName())
        && Arrays.equals(method.getParameterTypes(), hook.getParameterTypes());
  }

  private static boolean resembles(Method method, Method hook, Class<?> job) {
    if (method.isSynthetic()) {
      return false;
    }
    String name = method.getName().replace("_", "").toLowerCase(Locale.ROOT);
    List<Class<?>> parameters = List.of(method.getParameterTypes());
    List<Class<?>> expected = List.of(hook.getParameterTypes());
    // These tell a map's hooks from a reducer's.
    boolean takesAnothers =
        !expected.containsAll(
            parameters.stream()
                .filter(List.of(Emitter.class, Group.class, Output.class)::contains)
                .toList());
    return name.equalsIgnoreCase(hook.getName())
        || (OTHER_NAMES.getOrDefault(hook.getName(), Set.of()).contains(name) && !takesAnothers)
        || (!expected.isEmpty()
            && method.getDeclaringClass() == job
            && parameters.equals(expected)
            && method.getReturnType() == void.class
            && (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0);
  }

  /** By the job's class, or by any class outside the JDK and the API that it leads to. */
  private static boolean isCalled(Method method, Class<?> job) throws IOException {
    Deque<String> unread = new ArrayDeque<>(List.of(job.getName().replace('.', '/')));
    Set<String> found = new HashSet<>(unread);
    while (!unread.isEmpty()) {
      String name = unread.pop();
      URL file = job.getClassLoader().getResource(name + ".class");
      if (file == null || file.getProtocol().equals("jrt") || name.startsWith(API)) {
        continue;
      }
      try (InputStream in = requireNonNull(job.getResourceAsStream("/" + name + ".class"))) {
        ClassModel type = ClassFile.of().parse(in.readAllBytes());
        if (calls(type, method)) {
          return true;
        }
        for (PoolEntry entry : type.constantPool()) {
          if (entry instanceof MethodHandleEntry handle && refersTo(handle.reference(), method)) {
            return true;
          } else if (entry instanceof ClassEntry named && found.add(named.asInternalName())) {
            unread.add(named.asInternalName());
          }
        }
      }
    }
    return false;
  }

  /** The compiler's repetition of a method calls it, and doesn't count. */
  private static boolean calls(ClassModel type, Method method) {
    return type.methods().stream()
        .filter(
            caller ->
                !caller.flags().has(AccessFlag.BRIDGE)
                    || !caller.methodType().equalsString(descriptor(method)))
        .flatMap(caller -> caller.code().stream())
        .flatMap(CodeModel::elementStream)
        .anyMatch(
            step -> step instanceof InvokeInstruction call && refersTo(call.method(), method));
  }

  private static boolean refersTo(MemberRefEntry member, Method method) {
    return member.name().equalsString(method.getName())
        && member.type().equalsString(descriptor(method));
  }

  private static String descriptor(Method method) {
    return MethodType.methodType(method.getReturnType(), method.getParameterTypes())
        .descriptorString();
  }

  private static String signature(Method method) {
    StringJoiner text = new StringJoiner(", ", method.getName() + "(", ")");
    for (Class<?> parameter : method.getParameterTypes()) {
      text.add(parameter.getSimpleName());
    }
    return text.toString();
  }
}
