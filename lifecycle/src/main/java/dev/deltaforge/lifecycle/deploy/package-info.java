/**
 * Keeps a store's list of deployments, and takes a newly deployed job from its jars to the version
 * that first names it.
 *
 * <p>The job that the newest version names goes on publishing while the new one is built on a
 * branch. That is the shadow build. One commit, the cutover, then switches all tables.
 *
 * <ul>
 *   <li>{@code Deployer} checks a {@code CandidateJob}, and {@code DeploymentWriter} stores it as a
 *       {@code Deployment}.
 *   <li>{@code Deployments} says which job is live and which is to be built, and {@code Jobs} loads
 *       them.
 *   <li>{@code DeploymentRunner} drives a {@code ShadowBuild} to its {@code Cutover}.
 * </ul>
 *
 * <p>Between a deployment and its cutover, batches keep the fields of both jobs, and each line must
 * pass the types and checks of both. The old job can come back until the first batch after the
 * cutover, and later only if it can read those records. A schema version in which no batch was
 * accepted is <i>retired</i> when its deployment ends, and later jobs need not read it. A failed
 * deployment is never tried again, but a build that met an outage or a change of leader starts
 * again from the newest version.
 */
package dev.deltaforge.lifecycle.deploy;
