/** What the engine tells people and scripts. Each record is written as JSON in snake case. */
package dev.deltaforge.engine.report;
