package org.deskfarm.engine.isolation;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AccessFlag;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A job's jars, and what the classes in them can reach, as their bytecode shows. */
public final class JobCode implements Closeable {
  /** One class: its own reach, and the classes of the job that it names. */
  private record Footprint(Reach reach, Statics statics, List<String> uses) {}

  private final URL[] jars;

  /** Reads class files, and defines no class. */
  private final JobLoader files;

  private final Map<String, Footprint> footprints = new HashMap<>();

  public JobCode(List<Path> paths) throws IOException {
    jars = new URL[paths.size()];
    for (int index = 0; index < jars.length; index++) {
      jars[index] = paths.get(index).toUri().toURL();
    }
    files = newLoader();
  }

  /** A loader in which no static field has been touched. */
  public JobLoader newLoader() {
    return new JobLoader(this, jars);
  }

  /**
   * The reach of a class together with every class that it names, and so of all the code that a
   * task could run: finding a class in any other way takes reflection, which reaches the worker.
   * The search stops there, and leaves {@link Reach#PROCESS} for {@link #reachOf} to find.
   */
  public Reach reachFrom(String className) throws IOException {
    Deque<String> unread = new ArrayDeque<>(List.of(className.replace('.', '/')));
    Set<String> found = new HashSet<>(unread);
    Reach reach = Reach.INSTANCE;
    while (!unread.isEmpty()) {
      Footprint footprint = footprint(unread.pop());
      reach = reach.or(footprint.reach());
      if (reach.exceeds(Reach.CLASSES)) {
        return Reach.WORKER;
      }
      for (String used : footprint.uses()) {
        if (found.add(used)) {
          unread.add(used);
        }
      }
    }
    return reach;
  }

  /** The reach of just these classes, such as those that a task has loaded. */
  public Reach reachOf(Collection<String> classNames) throws IOException {
    Reach reach = Reach.INSTANCE;
    for (String name : classNames) {
      reach = reach.or(footprint(name.replace('.', '/')).reach());
    }
    return reach;
  }

  Statics staticsOf(String className) throws IOException {
    return footprint(className.replace('.', '/')).statics();
  }

  @Override
  public void close() throws IOException {
    files.close();
  }

  private synchronized Footprint footprint(String name) throws IOException {
    Footprint footprint = footprints.get(name);
    if (footprint == null) {
      try {
        footprint = files.brings(name) ? read(parse(name)) : unknown();
      } catch (IllegalArgumentException malformed) {
        // Loading the class will say what is wrong with it.
        footprint = unknown();
      }
      footprints.put(name, footprint);
    }
    return footprint;
  }

  private static Footprint unknown() {
    return new Footprint(Reach.PROCESS, Statics.VARIABLES, List.of());
  }

  private ClassModel parse(String name) throws IOException {
    try (InputStream in = requireNonNull(files.getResourceAsStream(name + ".class"))) {
      return ClassFile.of().parse(in.readAllBytes());
    }
  }

  private boolean isEnum(String name) throws IOException {
    return files.brings(name) && parse(name).flags().has(AccessFlag.ENUM);
  }

  private Footprint read(ClassModel type) throws IOException {
    Statics statics = Statics.of(type);
    Reach reach = statics == Statics.CONSTANTS ? Reach.INSTANCE : Reach.CLASSES;
    Set<String> uses = new HashSet<>();
    List<ClassEntry> supertypes = new ArrayList<>(type.interfaces());
    type.superclass().ifPresent(supertypes::add);
    for (ClassEntry supertype : supertypes) {
      reach = reach.or(use(supertype.asInternalName(), "<init>", uses));
    }
    for (PoolEntry entry : type.constantPool()) {
      if (entry instanceof MemberRefEntry member) {
        reach = reach.or(use(member.owner().asInternalName(), member.name().stringValue(), uses));
      } else if (entry instanceof ClassEntry named && isEnum(named.asInternalName())) {
        // EnumSet and its like start an enum from its class alone.
        uses.add(named.asInternalName());
      }
    }
    return new Footprint(reach, statics, List.copyOf(uses));
  }

  /** The reach that naming a member adds by itself. A class of the job is noted, to be read. */
  private Reach use(String owner, String member, Set<String> uses) {
    if (owner.startsWith("[")) {
      return Reach.INSTANCE;
    } else if (!files.brings(owner)) {
      return JdkReach.of(owner, member);
    }
    uses.add(owner);
    Reach inherited = JdkReach.ofAny(member);
    return inherited == null ? Reach.INSTANCE : inherited;
  }
}
