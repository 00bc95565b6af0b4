/**
 * The commands that show tables and versions. None of them changes a table, and each answer is of
 * one version, or of two for {@code changes}.
 */
package dev.deltaforge.cli.command.read;
