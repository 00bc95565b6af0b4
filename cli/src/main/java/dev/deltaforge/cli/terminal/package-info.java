/** How things look to a person: numbers, tables and progress. Knows nothing of stores. */
package dev.deltaforge.cli.terminal;
