<?xml version="1.0" encoding="utf-8"?>
<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="24dp"
    android:height="24dp"
    android:viewportWidth="24"
    android:viewportHeight="24">
    <path
        android:pathData="M2,8 q2.5,-3 5,0 t5,0 t5,0 t5,0 M2,16 q2.5,-3 5,0 t5,0 t5,0 t5,0"
        android:strokeColor="#FFFFFF"
        android:strokeLineCap="round"
        android:strokeWidth="2.4" />
</vector>
