package org.deskfarm.lab.night;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;

/**
 * A second copy of the coordinator's classes, which counts the instructions that it runs in {@link
 * Steps}. So the modelled leader is as quick as its code is, and yet a seed replays exactly, on any
 * machine. See journal/honest-night.md.
 */
final class CountedCode extends ClassLoader {
  private static final String CORE = "org.deskfarm.core.";

  /** The two copies speak to each other in these. */
  private static final List<String> SHARED = List.of(CORE + "env.", CORE + "quorum.log.");

  /** How often a table calls these depends on hashes that differ between processes. */
  private static final Set<String> UNCOUNTED_METHODS = Set.of("equals", "hashCode");

  /** An allocation, or a call into a library, whose instructions are not seen. */
  private static final int STEPS_OF_A_CALL_OUT = 10;

  private static final ClassDesc STEPS = ClassDesc.of(Steps.class.getName());
  private static final CountedCode LOADER = new CountedCode();

  private final ClassFile classFiles =
      ClassFile.of(
          ClassFile.DebugElementsOption.DROP_DEBUG,
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(getParent()).cached()));

  private CountedCode() {
    super(CountedCode.class.getClassLoader());
  }

  static Replica newCoordinator(Loop loop) {
    if (Nights.rehearsing()) {
      return new Coordinator(loop);
    }
    try {
      return LOADER
          .loadClass(Coordinator.class.getName())
          .asSubclass(Replica.class)
          .getConstructor(Loop.class)
          .newInstance(loop);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the coordinator can't be loaded a second time", e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!isCounted(name)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] counting =
          classFiles.transformClass(
              classFiles.parse(in.readAllBytes()),
              ClassTransform.transformingMethods(
                  method -> !UNCOUNTED_METHODS.contains(method.methodName().stringValue()),
                  CountedCode::count));
      return defineClass(name, counting, 0, counting.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static boolean isCounted(String name) {
    return name.startsWith(CORE) && SHARED.stream().noneMatch(name::startsWith);
  }

  private static void count(MethodBuilder method, MethodElement element) {
    if (!(element instanceof CodeModel code)) {
      method.with(element);
    } else if (code.parent().orElseThrow().methodName().equalsString(CLASS_INIT_NAME)) {
      method.withCode(out -> leaveOut(code.elementList(), out));
    } else {
      method.withCode(out -> countBlocks(code.elementList(), out));
    }
  }

  private static void leaveOut(List<CodeElement> initialiser, CodeBuilder out) {
    out.invokestatic(STEPS, "initialiserBegins", MTD_void);
    for (CodeElement element : initialiser) {
      if (element instanceof ReturnInstruction) {
        out.invokestatic(STEPS, "initialiserEnds", MTD_void);
      }
      out.with(element);
    }
  }

  /** Each straight run of instructions adds its length as it begins. */
  private static void countBlocks(List<CodeElement> code, CodeBuilder out) {
    boolean begun = false;
    for (int at = 0; at < code.size(); at++) {
      CodeElement element = code.get(at);
      if (!begun && element instanceof Instruction) {
        out.getstatic(STEPS, "taken", CD_long)
            .loadConstant(stepsOfBlock(code.subList(at, code.size())))
            .ladd()
            .putstatic(STEPS, "taken", CD_long);
        begun = true;
      }
      out.with(element);
      begun &= !endsBlock(element);
    }
  }

  private static long stepsOfBlock(List<CodeElement> code) {
    long steps = 0;
    for (CodeElement element : code) {
      steps +=
          switch (element) {
            case InvokeInstruction call
                when !isCounted(call.owner().asInternalName().replace('/', '.')) ->
                STEPS_OF_A_CALL_OUT;
            case InvokeDynamicInstruction _, NewObjectInstruction _ -> STEPS_OF_A_CALL_OUT;
            case Instruction _ -> 1;
            default -> 0;
          };
      if (endsBlock(element)) {
        break;
      }
    }
    return steps;
  }

  private static boolean endsBlock(CodeElement element) {
    return element instanceof LabelTarget || element instanceof BranchInstruction;
  }
}
