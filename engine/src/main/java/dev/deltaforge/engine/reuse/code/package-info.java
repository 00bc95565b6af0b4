/**
 * Hashes all that some of a job's functions depend on: the objects that they hold, the bytecode
 * that they can reach, and the static fields that this reads. It knows nothing of steps or state.
 * Start with {@link dev.deltaforge.engine.reuse.code.CodeHasher}.
 */
package dev.deltaforge.engine.reuse.code;
