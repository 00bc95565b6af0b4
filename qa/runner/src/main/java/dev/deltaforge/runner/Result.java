package dev.deltaforge.runner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How a test, or a container of tests, ended. */
record Result(Kind kind, long seconds, String id) {
  private static final Pattern CLASS = Pattern.compile("[^/]*/\\[class(?:-template)?:([^/]*)]");

  enum Kind {
    PASSED,
    FAILED,
    SKIPPED,
    /** The test of an open bug failed, as its {@code @ExpectedToFail} requires. */
    OPEN_BUG,
    /** A class, or a method with parameters, came to its end. Its tests have their own results. */
    ENDED
  }

  static Result parse(String line) {
    String[] words = line.split("\t", 3);
    return new Result(Kind.valueOf(words[0]), Long.parseLong(words[1]), words[2]);
  }

  static Result failure(String what) {
    return new Result(Kind.FAILED, 0, what);
  }

  String line() {
    return kind + "\t" + seconds + "\t" + id;
  }

  /** Returns the id without JUnit's markup. */
  String name() {
    return id.replaceFirst("\\[engine:[^/]*/", "").replaceAll("\\[[a-z-]+:|]", "");
  }

  /** Returns the class, if this is the result of a whole one. */
  Optional<String> className() {
    return Optional.of(CLASS.matcher(id)).filter(Matcher::matches).map(match -> match.group(1));
  }

  /** Adds a failure for each method without a result, as after a crash or a call of exit. */
  static List<Result> completed(List<Result> reported, List<TestMethod> expected) {
    Set<String> ids = reported.stream().map(Result::id).collect(Collectors.toSet());
    List<Result> all = new ArrayList<>(reported);
    for (TestMethod method : expected) {
      if (!ids.contains(method.id())) {
        all.add(failure(method.id() + " did not run"));
      }
    }
    return all;
  }
}
