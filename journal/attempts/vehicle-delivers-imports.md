# A vehicle delivers the bundles that it has imported

[The patch](vehicle-delivers-imports.patch) is for [the export that stays on a truck](../bugs/export-stays-on-a-truck-that-had-its-core.md). A vehicle offers every bundle that is not yet lasting to the peers of its own district, wherever it took that bundle's segment.

The story passes with it. The hostile worlds have not been played with it, and it changes what moved vehicles offer.
