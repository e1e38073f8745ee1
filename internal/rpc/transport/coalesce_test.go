package transport

import (
	"testing"
	"time"
)

func TestLingerFollowsTheQueueDelay(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{
		0: 0, 60 * time.Microsecond: 0, time.Millisecond: 2 * time.Millisecond, 3 * time.Millisecond: 4 * time.Millisecond, time.Second: maxLingerInterval,
	} {
		if actual := getLingerInterval(delay); actual != expected {
			t.Errorf("getLingerInterval(%v) = %v, expected %v", delay, actual, expected)
		}
	}
}

func TestWriteIntervalFollowsCallsAndRoundTrip(t *testing.T) {
	const loopback = 10 * time.Microsecond
	for _, testCase := range []struct {
		name                   string
		outstandingCount       int64
		minRoundTrip, expected time.Duration
	}{
		{"few calls on loopback", 31, loopback, 0},
		{"many calls on loopback", 32, loopback, 125 * time.Microsecond},
		{"three times as many", 96, loopback, 250 * time.Microsecond},
		{"the limit on loopback", 1 << 16, loopback, time.Millisecond},
		{"unknown round trip", 31, 0, 0},
		{"a caller that waits for its replies", 3, 30 * time.Millisecond, 0},
		{"a data center", 4, 100 * time.Microsecond, 125 * time.Microsecond},
		{"a slow network", 4, 700 * time.Microsecond, time.Millisecond},
		{"the limit between sites", 1 << 16, 30 * time.Millisecond, 2 * time.Millisecond},
	} {
		actual := getWriteInterval(testCase.outstandingCount, testCase.minRoundTrip)
		if actual != testCase.expected {
			t.Errorf("%s: getWriteInterval(%d, %v) = %v, expected %v",
				testCase.name, testCase.outstandingCount, testCase.minRoundTrip, actual, testCase.expected)
		}
	}
}
