/**
 * What generated code calls. These classes are copied into each job's jar, so they need only the
 * JDK, and have no nested classes.
 */
package dev.deltaforge.sql.runtime;
