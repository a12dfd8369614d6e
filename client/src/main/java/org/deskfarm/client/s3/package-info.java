/** Reads a bucket of an S3 server, and signs as S3's clients do. */
package org.deskfarm.client.s3;
