/**
 * The four kinds of reducer, each a type of its own so that its cost shows in a job, and the usual
 * ones.
 */
package dev.deltaforge.api.reduce;
