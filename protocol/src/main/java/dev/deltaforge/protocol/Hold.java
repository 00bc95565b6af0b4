package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A result that was not published because it failed the job's checks. Part of the store's format.
 *
 * @param id names exactly this result, for an approval
 * @param inputVersion the last batch that the result reflects
 * @param deployment the number of the deployment whose cutover is held, or null for a run
 */
@JsonIgnoreProperties("changed") // Format 6 had it.
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Hold(
    String id, long inputVersion, Long deployment, List<FailedCheck> checks, boolean approved) {

  /** How {@link #text} begins the command that approves it. */
  public static final String COMMAND = "deltaforge approve TARGET";

  /** The finding on a deployment that was made with {@code --hold}. It is of no table. */
  public static FailedCheck onRequest(String summary) {
    return new FailedCheck("", 0, null, "", summary, List.of());
  }

  /**
   * A table that failed its check.
   *
   * @param rows how many it would have
   * @param largest the size that it was compared with, or null if it must be empty
   * @param digest that of the rows which it would have
   * @param examples some rows that it should not have, as JSON that may be cut short
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record FailedCheck(
      String table, long rows, Long largest, String digest, String message, List<String> examples) {
    /** Names the table and its rows. */
    public String content() {
      return table + " " + digest;
    }
  }

  public Hold asApproved() {
    return new Hold(id, inputVersion, deployment, checks, true);
  }

  public Hold withoutExamples() {
    List<FailedCheck> bare =
        checks.stream()
            .map(
                it ->
                    new FailedCheck(
                        it.table, it.rows, it.largest, it.digest, it.message, List.of()))
            .toList();
    return new Hold(id, inputVersion, deployment, bare, approved);
  }

  /** Returns this hold with the id and the approval of an earlier one of the same result. */
  public Hold inPlaceOf(Hold earlier) {
    return new Hold(earlier.id, inputVersion, deployment, checks, earlier.approved);
  }

  /** Names the failed tables and their rows. */
  public List<String> contents() {
    return checks.stream().map(FailedCheck::content).toList();
  }

  /** Returns a line for each failed check, and one for each of its rows. */
  public String findings() {
    return checks.stream()
        .flatMap(
            it -> Stream.concat(Stream.of(it.message), it.examples.stream().map(row -> "  " + row)))
        .collect(Collectors.joining("\n"));
  }

  /** Returns whether {@code deploy --hold} is its only reason. */
  public boolean waitsOnlyForReview() {
    return checks.stream().allMatch(it -> it.table.isEmpty());
  }

  /** Says what is held, why, and what to do. */
  public String text() {
    if (waitsOnlyForReview()) {
      return approved
          ? "An operator has approved deployment %d, which will go live.".formatted(deployment)
          : "Deployment %d is built, and waits for approval.\n%s\nSee its rows with `changes --to candidate`. Then cancel it, or: %s --hold %s"
              .formatted(deployment, findings(), COMMAND, id);
    }
    boolean isRun = deployment == null;
    String what =
        isRun ? "the batches up to input version " + inputVersion : "deployment " + deployment;
    String remedy =
        isRun
            ? "Submit a batch that corrects this, or roll back"
            : "Correct the input or the job, or cancel the deployment";
    return approved
        ? "An operator has approved %s, which will be published although:\n%s"
            .formatted(what, findings())
        : "A check holds %s:\n%s\n%s. If it is intended: %s --hold %s"
            .formatted(what, findings(), remedy, COMMAND, id);
  }
}
