/**
 * The clients: writers who retry, readers who hop between servers, and auditors who follow every
 * version. They judge nothing. They only record.
 */
package dev.deltaforge.faults.load;
