/**
 * The checks that a job declares for its tables. A result that fails one is discarded, and only its
 * figures are kept, as a hold. Once an operator approves the hold, the result is computed again.
 *
 * <p>Checks see whole versions, so they miss a violation that a later batch of the same run
 * removes. Approvals add up, and a rollback withdraws them. The last 64 holds can be approved.
 * Under {@code isEmpty}, approved rows cause no further hold, but any new row does; if the table
 * changes first, an approval covers at most 4,000 rows.
 *
 * <p>A deployment is checked at its cutover, by the new job's checks, against the live job's
 * tables. A server keeps a held build up to date for an hour. Later, an approval or new input
 * restarts it.
 */
package dev.deltaforge.lifecycle.check;
