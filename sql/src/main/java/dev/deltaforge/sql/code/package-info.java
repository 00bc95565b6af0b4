/** Writes plans as Java on the public API. */
package dev.deltaforge.sql.code;
