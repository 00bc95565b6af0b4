/** A declared pipeline as plain data, for the planner. A job's author need not import it. */
package dev.deltaforge.api.graph;
