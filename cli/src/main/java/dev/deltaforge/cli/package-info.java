/**
 * The command line. Results go to standard output, as text or as one JSON object; progress, logs
 * and failures go to standard error. Exit codes: 0 done, 1 failed, 2 bad usage or bad input.
 */
package dev.deltaforge.cli;
