/**
 * The exceptions that all modules throw. A {@link dev.deltaforge.errors.DeltaForgeException} has a
 * message for a person, and an {@link dev.deltaforge.errors.ErrorCode} that tells a program whether
 * a retry can help. Its subclasses mark the failures that callers handle specially: a damaged file,
 * a full disk, a refused batch and a poison record.
 */
package dev.deltaforge.errors;
