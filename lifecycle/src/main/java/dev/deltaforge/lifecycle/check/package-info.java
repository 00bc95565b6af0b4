/**
 * The checks that a job declares for its tables. A result that fails one is discarded, and only its
 * figures are kept, as a hold. Once an operator approves the hold, the result is computed again.
 */
package dev.deltaforge.lifecycle.check;
