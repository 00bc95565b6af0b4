package dev.deltaforge.guard;

import static dev.deltaforge.guard.Hook.PROCEED;

import dev.deltaforge.guard.Hook.Effect;
import dev.deltaforge.guard.Hook.Rule;
import java.io.File;
import java.io.FileOutputStream;
import java.net.InetAddress;
import java.net.JarURLConnection;
import java.nio.file.DirectoryStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import java.util.TimeZone;
import java.util.function.BiFunction;

/**
 * The methods by which the JDK reaches outside the JVM, each with its rule. {@code SystemCallsTest}
 * compares the list with what the kernel sees.
 */
final class Hooks {
  private static final String STRING = "(Ljava/lang/String;";
  private static final String TWO_STRINGS = STRING + "Ljava/lang/String;)";
  private static final String FILE = "java.io.File";
  private static final String SYSTEM = "java.lang.System";
  private static final String UNIX = "sun.nio.fs.UnixNativeDispatcher";
  private static final String ADDRESS = "java.net.InetAddress";

  /** O_WRONLY and O_RDWR of open(2). */
  private static final int UNIX_WRITES = 3;

  /** RandomAccessFile's own O_RDWR. */
  private static final int RANDOM_ACCESS_WRITES = 2;

  private final List<Hook> hooks = new ArrayList<>();

  /** A rule for the calls of a job. */
  private interface JobRule {
    Object apply(Guard guard, Object first, Object second);
  }

  private Hooks() {}

  static List<Hook> all() {
    Hooks all = new Hooks();
    all.files();
    all.faults();
    all.scratch();
    all.disks();
    all.jars();
    all.listings();
    all.variables();
    all.properties();
    all.network();
    all.nativeCode();
    all.defaults();
    all.plugIns();
    all.classLoaders();
    return all.hooks;
  }

  private void files() {
    Rule read = forJobsFile((guard, file, unused) -> guard.files.read(file));
    Rule write = forJobsFile((guard, file, unused) -> guard.files.write(file));
    replace("java.io.FileInputStream", "open", STRING, read, 1);
    replace("java.io.FileOutputStream", "open", STRING, write, 1);
    Rule open =
        (file, mode) -> (((int) mode & RANDOM_ACCESS_WRITES) == 0 ? read : write).apply(file, null);
    replace("java.io.RandomAccessFile", "open", STRING, open, 1, 2);
    replace(FILE, "exists isFile isDirectory isHidden length lastModified", "()", read, 0);
    replace(FILE, "canRead canWrite canExecute", "()", read, 0);
    replace(FILE, "getUsableSpace getFreeSpace getTotalSpace", "()", read, 0);
    replace(FILE, "createNewFile mkdir delete deleteOnExit renameTo", "(", write, 0);
    replace(
        FILE, "setLastModified setReadOnly setReadable setWritable setExecutable", "(", write, 0);
    replace(FILE, "renameTo", "(", write, 1);
    Rule canonical = forJob((guard, file, unused) -> guard.files.canonicalPath(file));
    answer(FILE, "getCanonicalPath", "()", canonical, 0);

    // Every path that java.nio gives to the kernel passes through copyToNativeBuffer.
    replace(UNIX, "copyToNativeBuffer", "(", read, 0);
    replace(UNIX, "open", "(", ifAny(UNIX_WRITES, write), 0, 1);
    replace(UNIX, "link unlink rename mknod mkdir rmdir chmod chown lchown", "(", write, 0);
    replace(UNIX, "link symlink rename", "(", write, 1);
    replace(
        "sun.nio.fs.UnixFileSystemProvider",
        "createSymbolicLink",
        "(",
        forJob((guard, target, link) -> guard.files.link(link, target)),
        2,
        1);
    replace("sun.nio.fs.UnixPath", "register", "(", read, 0);

    Rule inFolder =
        forJob(
            (guard, folder, unused) ->
                folder == null ? guard.scratch().toFile() : guard.files.write(folder));
    replace(FILE, "createTempFile", STRING + "Ljava/lang/String;Ljava/io/File;", inFolder, 2);
    Rule inPath = forJob((guard, folder, unused) -> folder == null ? guard.scratch() : PROCEED);
    replace("java.nio.file.TempFileHelper", "create", "(", inPath, 0);

    // The JDK would answer from the machine's mime.types, which it caches for all callers.
    Rule type =
        (file, unused) -> {
          GuardedLoader job = Callers.job();
          return job == null
              ? PROCEED
              : job.guard().contentTypes.of((Path) file, (ClassLoader) job);
        };
    answer("java.nio.file.Files", "probeContentType", "(", type, 0);
  }

  private void faults() {
    Rule reason = (words, unused) -> MachineFaults.onException(words);
    replace("java.io.IOException", "<init>", STRING, reason, 1);
    replace("java.io.FileNotFoundException", "<init>", TWO_STRINGS, reason, 2);
    replace("java.nio.file.FileSystemException", "<init>", STRING + "L", reason, 3);
    Rule write = (stream, unused) -> MachineFaults.onWrite((FileOutputStream) stream);
    replace("java.io.FileOutputStream", "write", "(", write, 0);

    Rule kept = (thrown, unused) -> MachineFaults.onSwallowed((Throwable) thrown);
    replace("java.util.concurrent.FutureTask", "setException", "(", kept, 1);
    replace("java.util.concurrent.ForkJoinTask", "trySetThrown", "(", kept, 1);
    replace("java.util.concurrent.CompletableFuture", "encodeThrowable", "(", kept, 0);
    replace("java.lang.Thread", "dispatchUncaughtException", "(", kept, 1);
  }

  private void scratch() {
    Rule delete = forScratch(ScratchRules::beforeDelete);
    Rule move = forScratch(ScratchRules::beforeMove);
    Rule list = forScratch(ScratchRules::beforeListing);
    Rule moved = forScratch(ScratchRules::afterMove);
    Rule changed = forScratch(ScratchRules::afterChange);
    answer(FILE, "mkdir", "(", forScratch(ScratchRules::beforeNewFolder), 0);
    answer(FILE, "delete", "(", delete, 0);
    answer(FILE, "renameTo", "(", move, 0);
    answer(FILE, "normalizedList", "()", list, 0);
    afterwards(FILE, "createNewFile mkdir delete", "(", changed, 0);
    afterwards(FILE, "renameTo", "(", moved, 0);
    afterwards(FILE, "renameTo", "(", moved, 1);
    afterwards("java.io.FileOutputStream", "open", STRING, changed, 1);
    afterwards(
        "java.io.RandomAccessFile", "open", STRING, ifAny(RANDOM_ACCESS_WRITES, changed), 1, 2);

    answer(UNIX, "unlink rmdir", "(", delete, 0);
    answer(UNIX, "rename", "(", move, 0);
    answer("sun.nio.fs.UnixFileSystemProvider", "newDirectoryStream", "(", list, 1);
    afterwards(UNIX, "open", "(", ifAny(UNIX_WRITES, changed), 0, 1);
    afterwards(UNIX, "mkdir unlink rmdir rename", "(", changed, 0);
    afterwards(UNIX, "link symlink rename", "(", moved, 1);

    String secure = "sun.nio.fs.UnixSecureDirectoryStream";
    String path = "(Ljava/nio/file/Path;";
    answer(secure, "deleteFile deleteDirectory", path, inStream(delete), 0, 1);
    answer(secure, "move", path, inStream(move), 0, 1);
    afterwards(
        secure, "deleteFile deleteDirectory move newByteChannel", path, inStream(changed), 0, 1);
    afterwards(secure, "move", path, inStream(moved), 2, 3);

    Rule name =
        forJob(
            (guard, slots, unused) -> {
              Object[] given = (Object[]) slots;
              return guard.scratchFiles.temporaryFile(
                  (String) given[0], (String) given[1], given[2]);
            });
    answer("java.io.File$TempDirectory", "generateFile", STRING, name, 0, 1, 2);
    answer("java.nio.file.TempFileHelper", "generatePath", STRING, name, 0, 1, 2);
  }

  /** Libraries look up the device under their files to tune themselves, and do without. */
  private void disks() {
    answer("sun.nio.fs.UnixFileSystem", "getFileStores", "()", forJob((guard, a, b) -> List.of()));
    answer("sun.nio.fs.UnixFileStore", "name", "()", forJob((guard, a, b) -> "disk"));
  }

  private void jars() {
    Rule connect = forJob((guard, to, unused) -> guard.files.connect((JarURLConnection) to));
    answer("sun.net.www.protocol.jar.JarURLConnection", "connect", "()", connect, 0);
    answer(
        "java.lang.Package",
        "getImplementationTitle getImplementationVendor getImplementationVersion"
            + " getSpecificationTitle getSpecificationVendor getSpecificationVersion"
            + " isCompatibleWith toString",
        "(",
        forJob(
            (guard, a, b) -> {
              guard.jars.noteUseOfManifest();
              return PROCEED;
            }));
  }

  /** Each machine's file system lists a folder in an order of its own, so a job gets it sorted. */
  private void listings() {
    Rule names = forJob((guard, folder, unused) -> guard.files.sortedNamesIn((File) folder));
    answer(FILE, "normalizedList", "()", names, 0);
    Rule paths = forJob((guard, stream, unused) -> FileRules.sorted((DirectoryStream<?>) stream));
    answer("sun.nio.fs.UnixDirectoryStream", "iterator", "(L", paths, 1);
  }

  private void variables() {
    Rule one = forJobItself((guard, name, unused) -> guard.variables.get((String) name));
    answer(SYSTEM, "getenv", STRING, one, 0);
    answer(SYSTEM, "getenv", "()", forJobItself((guard, a, b) -> guard.variables.all()));
    Rule copy = forJobItself((guard, a, b) -> guard.variables.forProgram());
    answer("java.lang.ProcessEnvironment", "environment", "()", copy);
  }

  private void properties() {
    Rule own =
        forJobItself(
            (guard, name, otherwise) -> guard.properties.get((String) name, (String) otherwise));
    Rule xml = forJob((guard, name, unused) -> guard.properties.forXml((String) name));
    Rule get =
        (name, otherwise) -> {
          Object value = own.apply(name, otherwise);
          return value == PROCEED && name instanceof String key && PropertyRules.isForXml(key)
              ? xml.apply(name, null)
              : value;
        };
    answer(SYSTEM, "getProperty", STRING + ")", get, 0);
    answer(SYSTEM, "getProperty", TWO_STRINGS, get, 0, 1);
    Rule set =
        forJobItself((guard, name, value) -> guard.properties.set((String) name, (String) value));
    answer(
        SYSTEM,
        "setProperty",
        "(",
        (name, value) -> set.apply(name, Objects.requireNonNull(value)),
        0,
        1);
    answer(SYSTEM, "clearProperty", "(", set, 0);
    answer(SYSTEM, "getProperties", "(", forJobItself((guard, a, b) -> guard.properties.all()));
    Rule setAll = forJobItself((guard, all, unused) -> guard.properties.setAll((Properties) all));
    answer(SYSTEM, "setProperties", "(", setAll, 0);
  }

  private void network() {
    Rule socket = forJob((guard, a, b) -> guard.network.use("open a socket"));
    answer("sun.nio.ch.Net", "socket serverSocket", "(", socket);
    answer("sun.nio.ch.UnixDomainSockets", "socket", "(", socket);
    answer(ADDRESS, "isReachable", "(", socket);
    // A URL may be read over a connection that other code has left open.
    answer("sun.net.www.http.KeepAliveCache", "get", "(Ljava/net/URL;", socket);
    // This client opens its sockets on threads that have no frame of the job.
    if (ModuleLayer.boot().findModule("java.net.http").isPresent()) {
      answer(
          "jdk.internal.net.http.HttpClientFacade",
          "send sendAsync newWebSocketBuilder",
          "(",
          socket);
    }
    Rule lookUp = forJob((guard, host, unused) -> guard.network.use("look up the host " + host));
    answer(ADDRESS, "getAllByName0", STRING, lookUp, 0);
    Rule name = forJob((guard, address, unused) -> guard.network.nameOf((InetAddress) address));
    answer(ADDRESS, "getHostFromNameService", "(", name, 0);
    answer(ADDRESS, "getLocalHost", "(", forJob((guard, a, b) -> guard.network.localHost()));
  }

  private void nativeCode() {
    // The class that asks decides, since the JDK loads libraries of its own beneath a job's calls.
    Rule load =
        (library, caller) -> {
          GuardedLoader job =
              caller instanceof Class<?> type ? Callers.ownerOf(type.getClassLoader()) : null;
          return job == null ? PROCEED : job.guard().nativeCode.load((String) library);
        };
    replace("java.lang.Runtime", "load0 loadLibrary0", "(", load, 2, 1);
    if (Runtime.version().feature() >= 21) {
      Rule foreign = forJob((guard, library, unused) -> guard.nativeCode.load(library.toString()));
      answer("java.lang.foreign.SymbolLookup", "libraryLookup", "(", foreign, 0);
    }
    Rule start = forJob((guard, command, unused) -> guard.nativeCode.start((String[]) command));
    replace("java.lang.ProcessImpl", "start", "(", start, 0);
    Rule inherit =
        forJob((guard, given, unused) -> given == null ? guard.variables.forProgram() : PROCEED);
    replace("java.lang.ProcessImpl", "start", "(", inherit, 1);
    Rule started =
        forJob((guard, program, unused) -> guard.scratchFiles.afterStart((Process) program));
    afterwards("java.lang.ProcessImpl", "<init>", "(", started, 0);
    Rule ended = forJob((guard, program, unused) -> guard.scratchFiles.afterWait());
    afterwards("java.lang.ProcessImpl", "waitFor", "(", ended, 0);
  }

  private void defaults() {
    answer("java.util.TimeZone", "getDefaultRef", "(", (a, b) -> DefaultsRules.zone());
    answer(
        "java.util.TimeZone",
        "setDefault",
        "(",
        (to, unused) -> DefaultsRules.setZone((TimeZone) to),
        0);
    answer("java.util.Locale", "getDefault", "(", (a, b) -> DefaultsRules.locale());
    Rule setLocale = (to, unused) -> DefaultsRules.setLocale((Locale) to);
    answer("java.util.Locale", "setDefault", "(Ljava/util/Locale;", setLocale, 0);
    answer("java.util.Locale", "setDefault", "(Ljava/util/Locale$Category;", setLocale, 1);
    answer(SYSTEM, "setSecurityManager", "(", setter("security manager"));
    answer("java.net.URL", "setURLStreamHandlerFactory", "(", setter("handlers of URLs"));
  }

  private void plugIns() {
    String providers = "sun.security.jca.Providers";
    answer(providers, "getSystemProviderList", "(", (a, b) -> PlugInRules.providers());
    Rule set = forJob((guard, list, unused) -> guard.plugIns.setProviders(list));
    answer(providers, "setSystemProviderList", "(", set, 0);
    answer("java.time.zone.ZoneRulesProvider", "registerProvider", "(", setter("time zone rules"));
    if (ModuleLayer.boot().findModule("java.desktop").isPresent()) {
      String images = PlugInRules.IMAGE_REGISTRY;
      answer(images, "getDefaultInstance", "(", (a, b) -> PlugInRules.imageRegistry());
      Rule scan = (a, b) -> PlugInRules.scanForImagePlugIns();
      answer(images, "registerApplicationClasspathSpis", "(", scan);
      replace(
          "javax.imageio.spi.ServiceRegistry",
          "registerServiceProvider deregisterServiceProvider deregisterAll contains"
              + " getServiceProviders getServiceProviderByClass setOrdering unsetOrdering",
          "(",
          (registry, unused) -> PlugInRules.inPlaceOf(registry),
          0);
    }
  }

  private void classLoaders() {
    // Every constructor of ClassLoader calls nameAndId.
    Rule adopt =
        (made, unused) -> {
          GuardedLoader maker = Callers.job();
          if (maker != null) {
            Callers.adopt((ClassLoader) made, maker);
          }
          return PROCEED;
        };
    answer("java.lang.ClassLoader", "nameAndId", "(", adopt, 0);
    // The process's class path is no part of a deployment.
    Rule system = (a, b) -> Objects.requireNonNullElse(Callers.jobItself(), PROCEED);
    answer("java.lang.ClassLoader", "getSystemClassLoader", "(", system);
    // Some of the JDK's modules, such as jdk.random, offer their services through that loader.
    ClassLoader application = ClassLoader.getSystemClassLoader();
    Rule services = (loader, unused) -> loader instanceof GuardedLoader ? application : PROCEED;
    replace(
        "java.util.ServiceLoader$ModuleServicesLookupIterator", "iteratorFor", "(", services, 1);
  }

  private static Rule setter(String setting) {
    return forJob((guard, a, b) -> guard.defaults.setOther(setting));
  }

  private static Rule forJob(JobRule rule) {
    return (first, second) -> {
      GuardedLoader job = Callers.job();
      return job == null ? PROCEED : rule.apply(job.guard(), first, second);
    };
  }

  private static Rule forJobsFile(JobRule rule) {
    Rule guarded = forJob(rule);
    return (file, second) -> OwnPaths.isMarked(file) ? PROCEED : guarded.apply(file, second);
  }

  private static Rule forScratch(BiFunction<ScratchRules, Object, Object> rule) {
    Rule guarded = forJob((guard, file, unused) -> rule.apply(guard.scratchFiles, file));
    return (file, unused) -> Scratch.mayContain(file) ? guarded.apply(file, null) : PROCEED;
  }

  private static Rule inStream(Rule rule) {
    return (stream, name) -> rule.apply(ScratchRules.resolve(stream, name), null);
  }

  private static Rule ifAny(int mask, Rule rule) {
    return (file, flags) -> ((int) flags & mask) == 0 ? PROCEED : rule.apply(file, null);
  }

  private static Rule forJobItself(JobRule rule) {
    return (first, second) -> {
      GuardedLoader job = Callers.jobItself();
      return job == null ? PROCEED : rule.apply(job.guard(), first, second);
    };
  }

  private void answer(
      String owner, String methods, String descriptor, Rule rule, Integer... slots) {
    hooks.add(
        new Hook(
            owner, List.of(methods.split(" ")), descriptor, Effect.ANSWER, List.of(slots), rule));
  }

  private void afterwards(
      String owner, String methods, String descriptor, Rule rule, Integer... slots) {
    hooks.add(
        new Hook(
            owner,
            List.of(methods.split(" ")),
            descriptor,
            Effect.AFTERWARDS,
            List.of(slots),
            rule));
  }

  private void replace(
      String owner, String methods, String descriptor, Rule rule, Integer... slots) {
    hooks.add(
        new Hook(
            owner, List.of(methods.split(" ")), descriptor, Effect.REPLACE, List.of(slots), rule));
  }
}
