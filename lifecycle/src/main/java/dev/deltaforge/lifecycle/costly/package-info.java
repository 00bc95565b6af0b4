/**
 * Maintains the saved answers of costly maps between runs. {@link SavedAnswers} is the entry point.
 * It uses {@code AnswerImport} to copy in answers from other runs, {@code UncommittedAnswers} to
 * keep those of a failed run, and {@code UnusedAnswers} to delete those that nothing uses.
 *
 * <p>Invariant: the newest version holds the answer to every value that any kept version uses, and
 * no two kept versions hold different answers for one value and one version of a map. That is why a
 * rollback, or the return to an earlier job, needs no call.
 *
 * <p>An answer is saved under the SHA-256 of its value. Rows are joined to the answers, so the
 * saved state holds another copy of both. Unused answers are marked once they make up an eighth of
 * a map's answers, or by a full run, and are deleted after that version has expired. The answers of
 * a failed run or build are kept for 10,000 versions. During a shadow build both jobs may ask for a
 * new value, and the published answer wins.
 */
package dev.deltaforge.lifecycle.costly;
