package org.deskfarm.engine.job;

import java.io.Serializable;
import java.util.List;
import org.deskfarm.format.wire.RecordKind;

/**
 * What a submitter needs to know about a job. It may come from another JVM, serialized.
 *
 * @param hasReducer false if the job can only run with no reducers
 * @param independentKeys the reducer keeps no state between keys, so a partition may be split
 * @param divisibleGroups it can reduce a group in segments
 * @param finishesReduces it may write lines at the end of each reducer
 * @param evenPartitions each group is hashed to a partition by itself
 * @param pureMap what a record gives depends on no other record
 */
public record JobShape(
    RecordKind records,
    boolean takesInput,
    boolean hasReducer,
    boolean independentKeys,
    boolean divisibleGroups,
    boolean finishesReduces,
    boolean evenPartitions,
    boolean pureMap,
    boolean combines,
    List<String> reduceParameters,
    List<String> outputColumns)
    implements Serializable {}
