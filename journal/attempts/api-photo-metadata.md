# Taking the camera's position out of photos that come by the API

The desk keeps only a photo's pixels, but the API and the command line store one as it is sent, with its Exif position.
[The patch](api-photo-metadata.patch) drops a JPEG's metadata segments and trailing data, and keeps its pixels, colour profile and orientation.
It has never been built to the end, and its four tests have never run. To finish it, run the tests `http::photos` and `photos::`, and clippy.
