# boto3's presigned links were refused

**Found by** a model, as tester.

**How it showed.** 403, with the settings that the gateway printed.

**Cause.** For `us-east-1` boto3 signs links with Signature Version 2.

**Fix.** The gateway prints `us-east-2`, which never had that. It accepts any region.

**Test.** `GatewayReadersIT.aLinkThatBotoPresignsWithThePrintedRegionIsServed`

**Cost.** None.
