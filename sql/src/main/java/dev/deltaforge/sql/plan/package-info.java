/** Turns queries into joins on equalities, aggregates and windows. */
package dev.deltaforge.sql.plan;
