/**
 * A storage in memory that misbehaves in every way that the contract allows, by seed. It is in the
 * store's test jar, for the tests of later modules too.
 */
package dev.deltaforge.store.faults;
