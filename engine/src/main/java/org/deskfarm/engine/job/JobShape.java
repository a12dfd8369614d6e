package org.deskfarm.engine.job;

import java.io.Serializable;
import org.deskfarm.format.wire.RecordKind;

/**
 * What a submitter needs to know about a job. It may come from another JVM, serialized.
 *
 * @param hasReducer false if the job can only run with no reducers
 * @param independentKeys the reducer keeps no state between keys, so a partition may be split
 */
public record JobShape(
    RecordKind records, boolean takesInput, boolean hasReducer, boolean independentKeys)
    implements Serializable {}
