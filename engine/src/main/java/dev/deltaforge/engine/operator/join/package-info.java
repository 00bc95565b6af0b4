/**
 * Operators that bring rows of several sources together. A row is a key, its source, its fields.
 */
package dev.deltaforge.engine.operator.join;
