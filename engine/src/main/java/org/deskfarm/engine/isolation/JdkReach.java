package org.deskfarm.engine.isolation;

import java.util.HashMap;
import java.util.Map;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * The reach of the JDK's and the API's members. Whatever is not listed reaches the whole process.
 *
 * <p>The most specific entry counts: {@code class.member}, then {@code *.member}, then the class or
 * the class that it is nested in, then {@code package/}. A package doesn't include those below it.
 */
final class JdkReach {
  private static final String INSTANCE =
      """
      org/deskfarm/api/
      java/io/ java/lang/ java/lang/annotation/ java/lang/runtime/ java/math/ java/nio/
      java/nio/charset/ java/text/ java/time/ java/time/chrono/ java/time/format/
      java/time/temporal/ java/util/ java/util/concurrent/atomic/ java/util/concurrent/locks/
      java/util/function/ java/util/random/ java/util/regex/ java/util/stream/ java/util/zip/
      java/lang/Class.desiredAssertionStatus java/lang/Class.getName java/lang/Class.getSimpleName
      java/lang/System.arraycopy java/lang/System.currentTimeMillis java/lang/System.err
      java/lang/System.gc java/lang/System.getenv java/lang/System.identityHashCode
      java/lang/System.lineSeparator java/lang/System.nanoTime java/lang/System.out
      java/lang/Runtime.availableProcessors java/lang/Runtime.getRuntime
      java/lang/Thread.onSpinWait java/lang/Thread.sleep
      java/lang/invoke/LambdaMetafactory java/lang/invoke/StringConcatFactory
      java/lang/invoke/ConstantBootstraps java/lang/Enum$EnumDesc java/lang/constant/
      java/net/URLDecoder java/net/URLEncoder java/net/URI java/net/URISyntaxException
      java/security/MessageDigest java/security/NoSuchAlgorithmException
      java/util/concurrent/Callable java/util/concurrent/ConcurrentMap
      java/util/concurrent/ThreadLocalRandom java/util/concurrent/TimeUnit
      """;

  private static final String CLASSES = "java/lang/ThreadLocal java/lang/InheritableThreadLocal";

  private static final String WORKER =
      """
      *.parallel *.parallelPrefix *.parallelSetAll *.parallelSort *.parallelStream
      *.allocateDirect *.toURL java/util/stream/StreamSupport
      java/io/File java/io/FileInputStream java/io/FileOutputStream java/io/FileReader
      java/io/FileWriter java/io/RandomAccessFile java/io/ObjectInputStream
      java/io/ObjectOutputStream java/io/PrintStream.<init> java/io/PrintWriter.<init>
      java/util/Formatter.<init> java/util/zip/ZipFile java/util/jar/
      java/nio/file/ java/nio/file/attribute/ java/nio/channels/
      java/lang/Class java/lang/ClassLoader java/lang/ClassValue java/lang/StackWalker
      java/lang/Module java/lang/Package java/lang/invoke/ java/lang/ref/ java/lang/reflect/
      java/util/ResourceBundle java/util/ServiceLoader
      java/lang/Thread java/util/Timer java/util/concurrent/
      java/lang/System.exit java/lang/System.getProperty java/lang/System.getProperties
      java/lang/System.in java/lang/System.getSecurityManager
      java/lang/Runtime.freeMemory java/lang/Runtime.maxMemory java/lang/Runtime.totalMemory
      java/lang/ProcessHandle.current java/lang/ProcessHandle.pid
      java/net/URL java/net/URLConnection java/net/InetAddress java/net/MalformedURLException
      java/security/ javax/crypto/ javax/crypto/spec/
      java/net/Inet4Address java/net/Inet6Address java/net/InetSocketAddress
      java/sql/Blob java/sql/Date java/sql/Time java/sql/Timestamp java/awt/geom/
      java/beans/ConstructorProperties java/beans/Transient java/beans/PropertyChangeSupport
      javax/xml/datatype/ javax/xml/namespace/ javax/xml/parsers/ javax/xml/stream/
      javax/xml/transform/ javax/xml/transform/dom/ javax/xml/transform/stream/ javax/xml/xpath/
      org/w3c/dom/ org/xml/sax/ org/xml/sax/helpers/ sun/misc/Unsafe
      java/lang/ThreadGroup.<init> java/lang/ThreadGroup.getName
      java/lang/ThreadGroup.uncaughtException java/nio/file/spi/
      java/util/logging/Level java/util/logging/Logger.getLogger java/util/logging/Logger.log
      java/util/logging/Logger.isLoggable java/util/logging/Logger.fine
      java/util/logging/Logger.info java/util/logging/Logger.warning
      java/util/logging/Logger.severe java/util/logging/Logger.logp
      java/util/logging/Logger.finer java/util/logging/Logger.finest
      """;

  /**
   * A method that is called by reflection may be any of these. Virtual threads can't be listed, so
   * nothing shows that they have ended.
   */
  private static final String PROCESS =
      """
      *.setDefault *.setDefaultUncaughtExceptionHandler *.setURLStreamHandlerFactory
      *.setContentHandlerFactory *.setFileNameMap *.setDefaultUseCaches
      *.defineClass *.defineHiddenClass *.defineHiddenClassWithClassData *.newFileSystem
      *.ofVirtual *.startVirtualThread *.newVirtualThreadPerTaskExecutor *.mapConcurrent
      java/util/concurrent/StructuredTaskScope
      java/lang/ClassLoader.<init> java/lang/ModuleLayer java/lang/System java/lang/Runtime
      java/lang/Process java/lang/ProcessBuilder java/lang/ProcessHandle java/lang/ThreadGroup
      java/io/Console java/io/FileDescriptor java/io/ObjectInputFilter java/nio/channels/FileLock
      java/nio/channels/FileChannel.lock java/nio/channels/FileChannel.tryLock
      java/security/Security java/security/Provider java/security/SecureClassLoader
      java/time/zone/ZoneRulesProvider sun/misc/Unsafe.allocateMemory
      org/deskfarm/api/Column.all org/deskfarm/api/Column.id
      java/lang/reflect/Method.invoke java/lang/invoke/MethodHandles$Lookup.bind
      java/lang/invoke/MethodHandles$Lookup.findStatic java/lang/invoke/MethodHandles$Lookup.unreflect
      java/lang/invoke/MethodHandles$Lookup.findVirtual
      """;

  private static final Map<String, Reach> TABLE = new HashMap<>();

  static {
    enter(INSTANCE, Reach.INSTANCE);
    enter(CLASSES, Reach.CLASSES);
    enter(WORKER, Reach.WORKER);
    enter(PROCESS, Reach.PROCESS);
  }

  private JdkReach() {}

  /** The reach of a member of a class that the job doesn't bring. Names have slashes. */
  static Reach of(String owner, String member) {
    int nesting = owner.indexOf('$');
    String[] entries = {
      owner + "." + member,
      "*." + member,
      owner,
      nesting < 0 ? owner : owner.substring(0, nesting),
      owner.substring(0, owner.lastIndexOf('/') + 1)
    };
    for (String entry : entries) {
      Reach reach = TABLE.get(entry);
      if (reach != null) {
        return reach;
      }
    }
    return Reach.PROCESS;
  }

  /** For a member of one of the job's classes, which may have inherited it from the JDK. */
  static @Nullable Reach ofAny(String member) {
    return TABLE.get("*." + member);
  }

  private static void enter(String entries, Reach reach) {
    for (var words = new StringTokenizer(entries); words.hasMoreTokens(); ) {
      TABLE.put(words.nextToken(), reach);
    }
  }
}
