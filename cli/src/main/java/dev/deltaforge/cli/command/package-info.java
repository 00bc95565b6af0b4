/**
 * What commands share: their common options, and how they print a result. The commands themselves
 * are in the packages below this one, a class for each: its options, what it calls, and how its
 * result reads.
 */
package dev.deltaforge.cli.command;
