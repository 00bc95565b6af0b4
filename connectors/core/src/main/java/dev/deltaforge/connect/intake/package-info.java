/**
 * Turns what a source reads into batches, and has the sources for a folder and another store's
 * table.
 */
package dev.deltaforge.connect.intake;
