package org.deskfarm.engine.input.infer;

import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Inference} made of a file.
 *
 * @param verdict null if nobody has judged the file as it is read here
 * @param settled its put has checked the header, for any reader
 */
record JudgedHead(
    Source source,
    TextOptions options,
    FirstRows first,
    Header header,
    @Nullable FileVerdict verdict,
    boolean settled) {}
