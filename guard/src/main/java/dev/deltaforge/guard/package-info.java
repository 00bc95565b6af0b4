/**
 * Refuses what a job's code reads or changes without having declared it.
 *
 * <p>Saved state is right only while the job would compute it again, so a job may depend on nothing
 * but its input and its deployment. A job's class loader is a {@link
 * dev.deltaforge.guard.GuardedLoader}, whose {@link dev.deltaforge.guard.Guard} holds what the
 * deployment declares.
 *
 * <p>The checks are inside the JDK, where reflection and libraries end up too. {@code Hooks} lists
 * the JDK's methods that reach outside the JVM, each with a rule, and {@code HookInstaller} adds
 * the calls. A rule asks {@code Callers} whose code is calling, and leaves the engine's calls
 * alone.
 *
 * <p>Invariant: an undeclared file, variable or program is either absent for the job, or the job is
 * refused. So two runs that succeed have seen the same. The guard catches mistakes, and is no
 * sandbox. docs/reference/job-access.md lists what it does not see.
 *
 * <p>It also misses properties that the JDK reads for the job, the JDK's shared state such as the
 * default {@code ProxySelector}, calls through {@code java.lang.foreign}, {@code
 * MethodHandleProxies} on Java 25 or a {@code SecureDirectoryStream}, and JDK classes that another
 * agent transforms later.
 *
 * <p>So that machines look alike, a job finds {@code /proc}, {@code /sys} and the list of disks
 * absent, the host named {@code localhost}, and fixed values in {@code user.home}, {@code user.dir}
 * and {@code user.name}. The properties, security providers and {@code ImageIO} plug-ins that it
 * sets hold for its module alone.
 */
package dev.deltaforge.guard;
