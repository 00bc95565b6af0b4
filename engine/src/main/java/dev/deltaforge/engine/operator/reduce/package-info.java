/** The four kinds of reducer, each with the least state that lets it take a row back. */
package dev.deltaforge.engine.operator.reduce;
