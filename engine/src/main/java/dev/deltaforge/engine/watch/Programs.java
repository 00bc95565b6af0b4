package dev.deltaforge.engine.watch;

import java.io.File;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells the programs on which a row may depend. Nothing shows what such a program reads, so no run
 * can build on the rows of a step that has started one.
 */
final class Programs {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

  /** They ask about the machine or act on it, and tell nothing that a job's files hold. */
  private static final Pattern TELLS_OF_NO_FILE =
      Pattern.compile(
          "uname|hostname(ctl)?|arch|nproc|lscpu|getconf|sysctl|lsb_release|ldd|ldconfig|nvidia-smi"
              + "|id|whoami|groups|ps|df|free|uptime|ulimit|umask|pwd|which|stty|tput|tty|locale"
              + "|ip|ifconfig|chmod|chown|chgrp|mkdir|touch|rm|sync|kill|sleep|logger"
              + "|true|false|exit|echo|printf");

  /** After a pipe, and with options alone, they read only what comes through it. */
  private static final Pattern FILTER =
      Pattern.compile("\\|\\s*(cut|head|tail|wc|tr|sort)(\\s+-[\\w,-]+)*\\s*(?=$|[|;&])");

  private static final Pattern SHELL = Pattern.compile("(ba|da|z)?sh");

  private Programs() {}

  /**
   * Returns the name of a program that may read any file.
   *
   * @param command a builder, a list of builders, a line or its words
   */
  static Optional<String> thatMayRead(Object command) {
    if (command instanceof List<?> pipeline) {
      return pipeline.stream().flatMap(it -> thatMayRead(it).stream()).findFirst();
    }
    List<String> words =
        command instanceof ProcessBuilder builder
            ? builder.command()
            : command instanceof String[] array ? Arrays.asList(array) : wordsOf((String) command);
    return mayRead(words) ? Optional.of(nameOf(words)) : Optional.empty();
  }

  /** Returns whether a library starts it as its class loads, to see what the machine has. */
  static boolean isLibraryLoading(JobClasses job) {
    return STACK.walk(
        frames ->
            frames
                .filter(it -> it.getDeclaringClass().getClassLoader() == job)
                .takeWhile(it -> !job.isOwn(it.getDeclaringClass()))
                .map(StackFrame::getMethodName)
                .anyMatch("<clinit>"::equals));
  }

  private static boolean mayRead(List<String> words) {
    String name = nameOf(words);
    if (SHELL.matcher(name).matches() && words.size() > 2 && words.get(1).equals("-c")) {
      String script = FILTER.matcher(words.get(2).replaceAll("\\d?>&\\d", "")).replaceAll("");
      return script.contains("<")
          || Stream.of(script.split("[|;&\n`()]"))
              .anyMatch(it -> !it.isBlank() && mayRead(wordsOf(it)));
    }
    boolean asksForVersion = words.size() == 2 && words.get(1).matches("--?version");
    boolean showsMachine =
        name.equals("cat")
            && words.size() > 1
            && words.stream().skip(1).allMatch(JobReads.OF_THIS_MACHINE.asMatchPredicate());
    // Hadoop asks for a file's permissions so.
    boolean showsMode = name.equals("ls") && words.contains("-ld");
    return !asksForVersion
        && !showsMachine
        && !showsMode
        && !TELLS_OF_NO_FILE.matcher(name).matches();
  }

  private static List<String> wordsOf(String line) {
    return List.of(line.strip().split("\\s+"));
  }

  private static String nameOf(List<String> words) {
    return new File(words.get(0)).getName();
  }
}
