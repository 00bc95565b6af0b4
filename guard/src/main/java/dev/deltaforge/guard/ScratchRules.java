package dev.deltaforge.guard;

import java.io.File;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Follows what a job does in its scratch folder, to tell its own changes from a cleaner's. Files
 * are given as to {@link FileRules}.
 */
final class ScratchRules {
  /** The JDK rejects or shortens any other. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[^/\\x00]{1,255}");

  private final Guard guard;
  private final Scratch scratch;
  private final ExpectedFiles expected;

  /** Long enough for {@link NativeRules#nameOf} to drop it, as it would a random number. */
  private final AtomicLong lastNumber = new AtomicLong(1_000_000_000);

  private volatile boolean isDefined;

  ScratchRules(Guard guard, Scratch scratch) {
    this.guard = guard;
    this.scratch = scratch;
    expected = scratch.expected;
  }

  void noteDefined() {
    isDefined = true;
    scratch.expectContents();
  }

  void noteUnseenCode() {
    expected.noteUnseenCode();
  }

  /** No hook sees native code or a program miss a file, so for them any cleaning is a fault. */
  void lookForCleaner() {
    if (expected.hasUnseenCode() && scratch.wasCleaned()) {
      guard.noteFault("Something else has deleted files in " + scratch.folder().getParent());
    }
    scratch.ageCanaryIfDue();
  }

  /** Hears that the job's last task has ended. */
  void noteIdle() {
    expected.noteIdle();
    scratch.ageCanary();
  }

  Object afterStart(Process program) {
    expected.noteProgram(program);
    return Hook.PROCEED;
  }

  /** The program may have unpacked old files, and the call that uses them may last long. */
  Object afterWait() {
    scratch.ageCanaryIfDue();
    return Hook.PROCEED;
  }

  void beforeUse(Path path) {
    noteLoss(expected.lostOnTheWayTo(path));
  }

  Object beforeListing(Object folder) {
    return inScratch(folder, path -> noteLoss(expected.lostIn(path)));
  }

  /** What is in a folder stays expected, since only an empty folder can be deleted. */
  Object beforeDelete(Object file) {
    return inScratch(file, expected::forget);
  }

  Object beforeMove(Object file) {
    return inScratch(file, expected::forgetAll);
  }

  Object afterChange(Object file) {
    return inScratch(file, expected::noteChange);
  }

  Object afterMove(Object file) {
    return inScratch(file, expected::noteChangeOfAll);
  }

  /** {@link File#mkdir} gives no reason when it fails, so the disk is tried first. */
  Object beforeNewFolder(Object file) {
    return inScratch(file, path -> scratch.problemWithNewFolder().ifPresent(guard::noteFault));
  }

  /**
   * Names a temporary file of {@code define}. A step may capture the path, which is then part of
   * the plan, and so must be the same in every process.
   */
  Object temporaryFile(String prefix, String suffix, Object folder) {
    String name = prefix + lastNumber.incrementAndGet() + suffix;
    if (isDefined || !PLAIN_NAME.matcher(name).matches()) {
      return Hook.PROCEED;
    }
    return folder instanceof Path path ? path.resolve(name) : new File((File) folder, name);
  }

  /** Returns the file that a name stands for in a {@link java.nio.file.SecureDirectoryStream}. */
  static Object resolve(Object stream, Object name) {
    try {
      return ((Path) field(field(stream, "ds"), "dir")).resolve((Path) name);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This JDK's directory streams are not supported.", e);
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private void noteLoss(Optional<Path> lost) {
    lost.ifPresent(path -> guard.noteFault("Something else has deleted " + path));
  }

  private Object inScratch(Object file, Consumer<Path> action) {
    Path path = FileRules.pathOf(file);
    if (path != null && scratch.contains(path)) {
      action.accept(FileRules.real(path.getParent()).resolve(path.getFileName()));
    }
    return Hook.PROCEED;
  }
}
