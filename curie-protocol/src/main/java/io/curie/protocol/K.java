package io.curie.protocol;
/** Experiment. */
public final class K { private K(){}
 static final int[][] T={{0,0,0},{100,50,0},{250,100,0},{600,250,0},{0,0,1},{250,100,1}};
 public static int[] get(){ return T[(int)(System.currentTimeMillis()/15000%T.length)]; } }
