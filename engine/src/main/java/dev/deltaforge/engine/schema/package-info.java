/**
 * Schema evolution of inputs. As in Avro, each record stays in the schema version that it was
 * written in, and is converted by field name when it is read. A deployment therefore rewrites no
 * record, and jobs with different schemas can read the same files.
 *
 * <p>Invariant: a version's number never gets another meaning, and a job is deployed only if it can
 * read all versions that are not retired. {@code docs/schemas.md} has the rules as users see them.
 */
package dev.deltaforge.engine.schema;
