<?xml version="1.0" encoding="utf-8"?>
<adaptive-icon xmlns:android="http://schemas.android.com/apk/res/android">
    <background android:drawable="@android:color/holo_blue_dark" />
    <foreground>
        <inset android:drawable="@drawable/waves" android:inset="28%" />
    </foreground>
</adaptive-icon>
